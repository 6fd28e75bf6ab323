package io.idgraph.client;

/** Recognises well-formed JSON in one pass. To make a parser for each event costs several times what reading it does. */
final class UsualJson {
    private static final int DEPTH_MAX = 32;
    private static final int FLAW = -1;

    private UsualJson() {}

    /** False also for what is only unusual, such as deep nesting or {@code NaN}. As a node does, it takes any bytes in a string. */
    static boolean isOneObject(byte[] json) {
        if (json.length == 0 || json[0] != '{') {
            return false;
        }
        int end = afterValue(json, 0, 0);
        return end != FLAW && afterSpace(json, end) == json.length;
    }

    private static int afterValue(byte[] json, int at, int depth) {
        return switch (byteAt(json, at)) {
            case '{' -> afterItems(json, at + 1, '}', depth + 1);
            case '[' -> afterItems(json, at + 1, ']', depth + 1);
            case '"' -> afterString(json, at);
            case 't' -> afterWord(json, at, "true");
            case 'f' -> afterWord(json, at, "false");
            case 'n' -> afterWord(json, at, "null");
            default -> afterNumber(json, at);
        };
    }

    private static int afterItems(byte[] json, int from, char close, int depth) {
        int at = afterSpace(json, from);
        if (byteAt(json, at) == close) {
            return at + 1;
        }
        while (depth <= DEPTH_MAX) {
            if (close == '}') {
                at = afterSpace(json, afterString(json, at));
                if (byteAt(json, at) != ':') {
                    return FLAW;
                }
                at = afterSpace(json, at + 1);
            }
            at = afterSpace(json, afterValue(json, at, depth));
            if (byteAt(json, at) != ',') {
                return byteAt(json, at) == close ? at + 1 : FLAW;
            }
            at = afterSpace(json, at + 1);
        }
        return FLAW;
    }

    private static int afterString(byte[] json, int from) {
        if (byteAt(json, from) != '"') {
            return FLAW;
        }
        boolean isEscaped = false;
        for (int at = from + 1; at < json.length; at++) {
            if (json[at] == '"' && !isEscaped) {
                return at + 1;
            }
            isEscaped = json[at] == '\\' && !isEscaped;
        }
        return FLAW;
    }

    private static int afterWord(byte[] json, int from, String word) {
        for (int i = 0; i < word.length(); i++) {
            if (byteAt(json, from + i) != word.charAt(i)) {
                return FLAW;
            }
        }
        return from + word.length();
    }

    private static int afterNumber(byte[] json, int from) {
        int at = byteAt(json, from) == '-' ? from + 1 : from;
        at = byteAt(json, at) == '0' ? at + 1 : afterDigits(json, at);
        return byteAt(json, at) == '.' ? afterDigits(json, at + 1) : at;
    }

    private static int afterDigits(byte[] json, int from) {
        int at = from;
        while (byteAt(json, at) >= '0' && byteAt(json, at) <= '9') {
            at++;
        }
        return at == from ? FLAW : at;
    }

    private static int afterSpace(byte[] json, int from) {
        int at = from;
        for (int c = byteAt(json, at); c == ' ' || c == '\n' || c == '\r' || c == '\t'; c = byteAt(json, at)) {
            at++;
        }
        return at;
    }

    /** 0 at the end and after a {@link #FLAW}, which is valid nowhere. */
    private static int byteAt(byte[] json, int at) {
        return at >= 0 && at < json.length ? json[at] : 0;
    }
}
