package io.idgraph.cli.demo;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Event;
import io.idgraph.client.Profile;
import io.idgraph.client.Result;
import io.idgraph.client.Result.Status;
import io.idgraph.client.Tenant;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Two people and their devices. Prints what the cluster answers, and compares it with what it should. */
final class Story {
    private static final String ADA = "login:ada";
    private static final String ADA_EMAIL = "email:ada@example.com";
    private static final String LAPTOP = "cookie:laptop";
    private static final String TABLET = "device:tablet";
    private static final String BOB = "login:bob";
    private static final Event LAPTOP_IS_ADAS = Event.link(3, ADA_EMAIL, LAPTOP);

    private final Tenant shop;
    private final Terminal terminal;
    private String visitorId = "";
    private boolean right = true;

    Story(Tenant shop, Terminal terminal) {
        this.shop = shop;
        this.terminal = terminal;
        shop.put(Map.of());
    }

    void merge() {
        scene("A merge. Ada signs in on a tablet, and someone browses on a laptop.");
        send(Event.link(1, ADA, ADA_EMAIL, TABLET), Status.APPLIED);
        send(Event.link(2, LAPTOP), Status.APPLIED);
        String adaId = showProfile(ADA, ADA_EMAIL, TABLET);
        visitorId = showProfile(LAPTOP);
        terminal.say("The laptop opens Ada's newsletter.");
        send(LAPTOP_IS_ADAS, Status.APPLIED);
        expect(showProfile(LAPTOP, ADA, ADA_EMAIL, TABLET), adaId);
        showRedirect(adaId);
        List<String> path = shop.explain(LAPTOP, TABLET);
        terminal.say("  why?     " + String.join(" - ", path));
        expect(path, List.of(LAPTOP, ADA_EMAIL, TABLET));
    }

    void hold() {
        scene("A hold. Bob signs in on the same tablet, which does not make him Ada.");
        send(Event.link(4, BOB, TABLET), Status.HELD);
        showProfile(BOB);
    }

    void split() {
        scene("A split. The newsletter had been forwarded, so that link is retracted.");
        send(Event.unlink("forwarded", ADA_EMAIL, LAPTOP), Status.APPLIED);
        showProfile(ADA, ADA_EMAIL, TABLET);
        showRedirect(showProfile(LAPTOP));
        terminal.say("The old event is delivered again, and changes nothing.");
        send(LAPTOP_IS_ADAS, Status.STALE);
        showProfile(LAPTOP);
    }

    boolean wasRight() {
        return right;
    }

    private void scene(String title) {
        terminal.say("");
        terminal.say(title);
    }

    private void send(Event event, Status expected) {
        Result result = shop.send(List.of(event)).getFirst();
        String reason =
                result.held().isEmpty() ? "" : " (" + result.held().getFirst().reason() + ")";
        terminal.say("  %-8s %s: %s%s"
                .formatted(
                        event.op(),
                        String.join(" ", event.identifiers()),
                        result.status().label(),
                        reason));
        // The client may have had to send it twice.
        expect(result.status() == Status.DUPLICATE ? Status.APPLIED : result.status(), expected);
    }

    /** Looks up the first member, expects exactly these members, and returns the profile's ID. */
    private String showProfile(String... members) {
        Profile profile = shop.resolveAll(List.of(members[0]), true).getFirst().orElseThrow();
        terminal.say("  profile  " + profile.profileId() + " = " + String.join(" ", profile.identifiers()));
        expect(Set.copyOf(profile.identifiers()), Set.of(members));
        return profile.profileId();
    }

    private void showRedirect(String expectedId) {
        String id = shop.profile(visitorId, false).profileId();
        terminal.say("  old ID   " + visitorId + " now leads to " + id);
        expect(id, expectedId);
    }

    private void expect(Object actual, Object expected) {
        if (!actual.equals(expected)) {
            terminal.say("  WRONG: expected " + expected);
            right = false;
        }
    }
}
