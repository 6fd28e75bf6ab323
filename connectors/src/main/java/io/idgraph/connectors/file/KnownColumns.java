package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names under which Shopify, Klaviyo, HubSpot, Salesforce, Segment and most databases export a person's own
 * identifiers. A billing phone, an account's ID or an owner's email is not among them.
 */
final class KnownColumns {

    private static final List<String> LOGINS = List.of("login", "loginid", "userid", "customerid");

    private static final Map<String, String> NAMES_BY_TYPE = Map.of(
            "email",
            "email emailaddress customeremail contactemail useremail personemail primaryemail traitsemail"
                    + " contexttraitsemail",
            "phone",
            "phone phonenumber telephone mobile mobilenumber mobilephone mobilephonenumber cellphone customerphone"
                    + " personmobilephone traitsphone contexttraitsphone",
            "cookie",
            "cookie cookieid anonymousid",
            "device",
            "device deviceid contextdeviceid idfa idfv gaid",
            "email_sha256",
            "emailsha256 sha256email",
            "phone_sha256",
            "phonesha256 sha256phone",
            "ga_client_id",
            "gaclientid",
            Column.TIME,
            "ts");
    /** Of Segment's tracks, pages and screens. Its identifies can look like screens, and then keep their context. */
    private static final List<List<String>> MARKS_OF_EVENT_TABLES =
            List.of(List.of("event", "eventtext"), List.of("path", "url"), List.of("name", "contexttraitsemail"));

    /** Where a table has such a column, its "user" is often whoever entered the record. A client ID may be a browser's. */
    private static final Pattern CUSTOMERS = Pattern.compile(
            "(customer|cust|buyer|shopper|guest|patient|requester|invitee|attendee|donor)[:/]?(id|no|number|code|ref|uuid|email)"
                    + "|(contact|partner|person|member|lead)id");

    private static final List<List<String>> MARKS_OF_A_TILL = List.of(
            List.of("locationid", "sourcename"), List.of("registerid"), List.of("tillid"), List.of("terminalid"));

    private static final Pattern TENANTS = Pattern.compile("tenant(id|name|key|slug|code|uuid)?");

    /** Each may divide a file among businesses that number their customers separately, or among one's branches. */
    private static final Pattern BRANDS = Pattern.compile(
            "(tenant|brand|store|shop|site|website|workspace|org|organi[sz]ation|merchant|business|portal|project|app|market"
                    + "|instance)(id|name|key|slug|code|uuid|domain|url|no|nr|num|number|#)?|writekey|sourcerelation");

    /** These more often describe the person, so it takes more to show that they divide a file. */
    private static final Pattern WORDS_OF_BRANDS = Pattern.compile(
            "tenant|brand|store|shop|site|workspace|organi[sz]ation|merchant|business|portal|project|market|instance"
                    + "|company|account|client|banner|chain|franchise|retailer|seller|vendor|partner|dealer|division"
                    + "|subsidiary|entity|branch|outlet|venue|property|program|system|database|schema"
                    + "|mandant|filiale|marke|marque|marca|tienda");

    /** These mostly say where one row came from, and a person's second email often comes from elsewhere. */
    private static final Pattern WORDS_OF_ORIGINS =
            Pattern.compile("source|origin(?!al)|platform|channel|domain|country|region|locale|location");

    /** The last word decides: an order's customer is no order. */
    private static final Pattern OCCASIONS = Pattern.compile(
            "(session|sess|visit|order|purchase|transaction|txn|invoice|receipt|payment|cart|basket|checkout|booking"
                    + "|reservation|shipment|ticket|click|clid|impression|event|message|request|push|fcm|apns)"
                    + "(id|uuid|guid|key|token|no|nr|num|number|ref|code)?$");

    private static final List<Pattern> NAME_PARTS = Stream.of(
                    "firstname|givenname|forename|fname", "lastname|familyname|surname|lname")
            .map(part -> Pattern.compile("(customer|contact|traits|contexttraits)?(" + part + ")"))
            .toList();

    private static final Pattern PUNCTUATION = Pattern.compile("[\\s\\p{Z}_.$-]");

    private static final Map<String, String> TYPES = new HashMap<>();

    private static final Map<String, String> VENDORS_TYPES = new HashMap<>();

    /** As mParticle and others put a platform before the name of its devices' IDs. */
    private static final Pattern PLATFORMS_DEVICE =
            Pattern.compile("(ios|apple|android|google|roku|fire|amazon|microsoft|windows|huawei|mobile)"
                    + "(advertising|advertiser|ad|publisher|device|vendor)(id|identifier)"
                    + "|(ios|apple)idf[av]|android(uuid|aaid|gaid|adid)|deviceapplicationstamp");

    static {
        new TreeSet<>(VendorTypes.ALL.keySet()).forEach(type -> VENDORS_TYPES.putIfAbsent(fold(type), type));
        LOGINS.forEach(name -> TYPES.put(name, "login"));
        NAMES_BY_TYPE.forEach((type, names) -> List.of(names.split(" ", -1)).forEach(name -> TYPES.put(name, type)));
    }

    private KnownColumns() {}

    /** Letter case and punctuation do not matter. */
    static @Nullable String typeOf(String name) {
        return TYPES.get(fold(name));
    }

    /** The type for a vendor's name of a browser or device, in any letter case and punctuation, or null. */
    static @Nullable String vendorsTypeOf(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        if (VendorTypes.kindOf(lower) != null) {
            return lower;
        }
        String type = VENDORS_TYPES.get(fold(name));
        if (type == null) {
            return PLATFORMS_DEVICE.matcher(fold(name)).matches() ? "device" : null;
        }
        // Nodes read Segment's ios.id and its like as devices.
        return name.contains(".") && isDevice(type) ? "device" : type;
    }

    /** Whether the rules know nothing of this type, and so believe whatever its values join. */
    static boolean isCustomType(@Nullable String type) {
        return type != null
                && !type.equals("login")
                && !NAMES_BY_TYPE.containsKey(type)
                && VendorTypes.kindOf(type) == null;
    }

    /** Whether a well-known name means, in an export with these columns, something that may be a stranger's. */
    static boolean isShared(String name, List<String> names) {
        List<String> all = fold(names);
        if (isTableOfAnEvent(all)) {
            return isProperty(name);
        }
        return switch (fold(name)) {
            // In Shopify's orders it is the shop's till.
            case "deviceid" -> all.containsAll(List.of("employee", "location"));
            // Mixpanel's is the model.
            case "device" -> name.startsWith("$");
            // In Segment's table of groups they are the company's.
            case "email", "phone" -> all.containsAll(List.of("groupid", "receivedat"));
            default -> false;
        };
    }

    /** The places of both columns, or none. */
    static List<Integer> firstAndLastName(List<String> names) {
        List<String> all = fold(names);
        List<Integer> places = NAME_PARTS.stream()
                .flatMap(part -> all.stream().filter(part.asMatchPredicate()).limit(1))
                .map(all::indexOf)
                .toList();
        return places.size() == NAME_PARTS.size() ? places : List.of();
    }

    static boolean namesTenant(String name) {
        return TENANTS.matcher(fold(name)).matches();
    }

    static boolean mayNameBrand(String name) {
        return BRANDS.matcher(fold(name)).matches()
                || WORDS_OF_BRANDS.matcher(fold(name)).find()
                || WORDS_OF_ORIGINS.matcher(fold(name)).find();
    }

    static boolean namesOnlyOrigin(String name) {
        return !usuallyNamesBrand(name) && !WORDS_OF_BRANDS.matcher(fold(name)).find();
    }

    /** Whether one person has any number of this type's values, so that two of them are no sign of two people. */
    static boolean namesOccasions(String type) {
        return OCCASIONS.matcher(fold(type)).find();
    }

    /** Takes a JSON field's path too. */
    static boolean usuallyNamesBrand(String name) {
        return BRANDS.matcher(fold(name)).matches()
                || BRANDS.matcher(fold(name.substring(name.lastIndexOf('.') + 1)))
                        .matches();
    }

    /** Whether some system gives its values out, so that another may have given one to somebody else. */
    static boolean isIssued(@Nullable String type) {
        return "login".equals(type) || isCustomType(type);
    }

    static boolean isDevice(@Nullable String type) {
        return type != null && (type.equals("device") || VendorTypes.kindOf(type) == Kind.DEVICE);
    }

    /** Only a name such as {@code device_id} or {@code idfa} says that a column holds IDs. */
    static boolean mayHoldModels(Column column) {
        String name = column.name().toLowerCase(Locale.ROOT);
        return isDevice(column.type()) && (fold(name).equals("device") || !(isDevice(typeOf(name)) || isDevice(name)));
    }

    static boolean isCustomers(String name) {
        return CUSTOMERS.matcher(fold(name)).matches();
    }

    /** Why a well-known column may or may not be the person's own in a table with these columns, or null. */
    static @Nullable String doubtAbout(String name, List<String> names) {
        List<String> all = fold(names);
        // In the table of screens `name` is the screen's, and in that of identifies it is the person's.
        if (isProperty(name)
                && all.containsAll(List.of("receivedat", "name"))
                && (all.contains("userid") || all.contains("anonymousid"))) {
            return "is the person's own in Segment's table of identifies, but may be a friend's in one of screens or"
                    + " pages, and this could be either";
        }
        if (fold(name).matches("(context)?traits(email|phone)") && all.contains("groupid")) {
            return "stands beside a group's ID, so it may be the company's, as in Jitsu's tables";
        }
        // Only Jitsu's SDK sends that field.
        if (fold(name).matches("(context)?traits(email|phone)") && all.contains("contextlibraryenv")) {
            return "may be the company's, since Jitsu's SDK mixes a group's traits with the person's";
        }
        if ("phone".equals(typeOf(name)) && !isMobile(name) && names.stream().anyMatch(KnownColumns::isMobile)) {
            return "stands beside a column of mobiles, so it may be a whole office's number";
        }
        boolean isSale = names.stream().anyMatch(KnownColumns::isCustomers)
                || MARKS_OF_A_TILL.stream().anyMatch(all::containsAll)
                || (fold(name).equals("useremail")
                        && names.stream()
                                        .filter(other -> "email".equals(typeOf(other)))
                                        .count()
                                > 1);
        if (fold(name).matches("user(id|email)")
                && isSale
                && !all.contains("receivedat")
                && !all.contains("anonymousid")) {
            return "may be that of the member of staff who served the customer, as in Shopify's orders";
        }
        return null;
    }

    private static boolean isMobile(String name) {
        return "phone".equals(typeOf(name)) && fold(name).matches(".*(mobile|cell).*");
    }

    private static boolean isProperty(String name) {
        return !fold(name).matches("userid|anonymousid|context.*|ts");
    }

    /** In Segment's, each property is a plain column, and an invitation's {@code email} is the friend's. */
    private static boolean isTableOfAnEvent(List<String> folded) {
        return folded.contains("receivedat") && MARKS_OF_EVENT_TABLES.stream().anyMatch(folded::containsAll);
    }

    private static List<String> fold(List<String> names) {
        return names.stream().map(KnownColumns::fold).toList();
    }

    /** A question mark or a # stays: "Email?" asks for consent, and holds no address. */
    static String fold(String name) {
        return PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }
}
