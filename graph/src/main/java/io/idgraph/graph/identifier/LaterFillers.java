package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The fillers that links leave out only from level 2 on, since nodes of 0.5.0 link them. */
final class LaterFillers {
    private static final Words NOBODY = new Words(
            "visitor,nobody,loading,pending,uninitialized,anonym,gast,besucher,"
                    + "unbekannt,visiteur,inconnu,invitado,visitante,anonimo,anónimo,anônimo,desconocido,desconhecido,onbekend");

    /** What firmware, emulators and scripts give in place of a browser's or a device's own ID. A login could be such a word. */
    private static final Words STOCK_IDS = new Words("default,disabled,blocked,expired,error,unsupported,not_supported,"
            + "simulator,emulator,default string,to be filled by o.e.m.,ff:ff:ff:ff:ff:ff,004999010640000,"
            + "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx");

    private static final Words NO_MAILBOX = new Words(
            "noaddress@,noemailprovided@,keine@,keineemail@,keinemail@,pasdemail@,"
                    + "aucun@,sincorreo@,sinemail@,notiene@,notengo@,naotem@,naotenho@,naopossui@,sememail@,geenemail@");

    private static final Words MODEL_STARTS = new Words("iphone,ipad,macbook,pixel,galaxy,sm-,desktop,mobile,web,ios");
    private static final Pattern MODEL = Pattern.compile(
            "(?:iphone|ipad|macbook(?:pro|air)?)(?:\\d\\d?,\\d\\d?)?"
                    + "|(?:iphone|ipad|macbook|pixel|galaxy)(?: (?:[a-z]?\\d\\d?[a-z+]?|x[rs]?|se|pro|max|plus|mini|air|xl|ultra)){1,3}"
                    + "|sm-[a-z]\\d{3}[a-z]{1,2}\\d?|desktop|mobile|web|ios",
            Pattern.CASE_INSENSITIVE);
    private static final int MODEL_LENGTH_MAX = 20;

    /** By their first bytes, so that most values are compared with few or none. */
    private static final class Words {
        private final byte[][][] byFirst;

        Words(String list) {
            byFirst = IntStream.range(0, 256)
                    .mapToObj(first -> Stream.of(list.split(",", -1))
                            .filter(word -> word.charAt(0) == Ascii.lower((byte) first))
                            .map(word -> word.getBytes(UTF_8))
                            .toArray(byte[][]::new))
                    .toArray(byte[][][]::new);
        }

        boolean include(byte[] text, int start, int end) {
            return match(text, start, end, end - start);
        }

        boolean begin(byte[] text, int start, int end) {
            return match(text, start, end, 1);
        }

        private boolean match(byte[] text, int start, int end, int lengthMin) {
            for (byte[] word : byFirst[text[start] & 0xFF]) {
                if (word.length >= lengthMin
                        && word.length <= end - start
                        && Ascii.startsWithIgnoringCase(text, start, word)) {
                    return true;
                }
            }
            return false;
        }
    }

    private LaterFillers() {}

    /** Takes a value both as it was packed and as text. */
    static boolean include(Kind kind, byte[] packed, byte[] text, int start, int end) {
        return switch (kind) {
            case PHONE -> false;
            case EMAIL -> NO_MAILBOX.begin(text, start, end);
            case LOGIN -> NOBODY.include(text, start, end);
            default ->
                NOBODY.include(text, start, end)
                        || STOCK_IDS.include(text, start, end)
                        || (isModel(text, start, end) && isDevice(kind, packed));
        };
    }

    private static boolean isModel(byte[] text, int start, int end) {
        return end - start <= MODEL_LENGTH_MAX
                && MODEL_STARTS.begin(text, start, end)
                && MODEL.matcher(new String(text, start, end - start, ISO_8859_1))
                        .matches();
    }

    private static boolean isDevice(Kind kind, byte[] packed) {
        return (kind == Kind.OTHER ? VendorTypes.kindOf(PackedIdentifier.type(packed, 0)) : kind) == Kind.DEVICE;
    }
}
