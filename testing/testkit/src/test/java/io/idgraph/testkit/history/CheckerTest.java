package io.idgraph.testkit.history;

import static io.idgraph.testkit.model.Event.link;
import static io.idgraph.testkit.model.Event.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Change.Kind;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.HoldReason;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.Status;
import io.idgraph.testkit.model.WeakJoins;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test plants one fault in a sound history, and expects it to break exactly the right promise. */
class CheckerTest {
    private static final String A = "login:a";
    private static final String B = "login:b";
    private static final String C = "cookie:c";
    private static final ProfileView A_ALONE = new ProfileView("pa", 2, 1, List.of(A));
    private static final ProfileView C_ALONE = new ProfileView("pc", 3, 1, List.of(C));
    private static final ProfileView MERGED = new ProfileView("pa", 4, 2, List.of(A, C));
    private static final Change<String> MERGE =
            new Change<>(4, Kind.MERGED, Set.of("pa", "pc"), Set.of("pa"), Map.of(C, "pa"));
    private static final Change<String> C_CREATED =
            new Change<>(3, Kind.CREATED, Set.of(), Set.of("pc"), Map.of(C, "pc"));

    private static final Policy WITH_PROFILES_OF_TWO = new Policy(2, Map.of(), Set.of(), true);

    private final History history = new History();
    private long nanos;

    @BeforeEach
    void twoProfilesAreSeenAndMerged() {
        history.addLog(List.of(new LogEntry(1, Policy.DEFAULT.withWeakJoins(WeakJoins.FIRST))));
        save(2, link(1, A), Status.APPLIED);
        save(3, link(1, C), Status.APPLIED);
        resolve(Read.LATEST, 3, A, A_ALONE);
        resolve(Read.LATEST, 3, C, C_ALONE);
        save(4, link(2, A, C), Status.APPLIED);
    }

    private Span next() {
        nanos += 2;
        return new Span(0, nanos - 1, nanos);
    }

    private void acknowledge(long position, Event event, Outcome outcome) {
        history.add(Write.answered(next(), List.of(event), List.of(new Result(position, outcome))));
    }

    private void log(long position, Event event) {
        history.addLog(List.of(new LogEntry(position, event)));
    }

    private void save(long position, Event event, Status status) {
        acknowledge(position, event, Outcome.of(status));
        log(position, event);
    }

    private void resolve(long atLeast, long asOf, String identifier, ProfileView profile) {
        history.add(new Read(next(), atLeast, asOf, new Read.Resolved(List.of(identifier), Arrays.asList(profile))));
    }

    private void read(Read.Answer answer) {
        history.add(new Read(next(), Read.LATEST, history.logEnd(), answer));
    }

    private void logUnanswered(long position, Event event) {
        history.add(Write.unknown(next(), List.of(event)));
        log(position, event);
    }

    private Set<Promise> broken() {
        return Checker.check(history, 3, 2).violations().broken();
    }

    private void assertBreaks(Promise... promises) {
        Verdict verdict = Checker.check(history, 3, 2);
        assertThat(verdict.violations().broken()).as(verdict.toString()).containsExactlyInAnyOrder(promises);
    }

    @Test
    void aSoundHistoryPassesWithGapsResendsRepairsAndLaggingReplicas() {
        read(new Read.ById("pc", MERGED, "pc"));
        read(new Read.Counts(2, 1, 0));
        read(new Read.Export(List.of(MERGED)));
        read(new Read.Explained(C, A, List.of(C, A)));
        resolve(3, 3, C, C_ALONE);
        history.add(new ChangePage(2, List.of(C_CREATED, MERGE)));
        history.add(Write.overloaded(next(), List.of(link(7, B))));
        history.add(Write.unknown(next(), List.of(link(8, B), Event.of(Op.UNLINK, "u", A, C))));
        log(10, unlink("u", 99, A, C));
        save(11, Event.of(Op.UNLINK, "u", A, C), Status.DUPLICATE);
        log(12, Event.of(Op.BLOCK, "auto-1", C));
        resolve(Read.LATEST, 12, C, new ProfileView("px", 10, 1, null));
        history.add(new Read(next(), 4, 4, new Read.ById("px", null, null)));
        assertBreaks();
    }

    @Test
    void anAcknowledgedEventMissingFromTheLog() {
        acknowledge(5, link(3, B), Outcome.of(Status.APPLIED));
        assertBreaks(Promise.SAVED);
    }

    @Test
    void anAcknowledgedEventOverwrittenByAnother() {
        acknowledge(5, link(3, B), Outcome.of(Status.APPLIED));
        history.add(Write.unknown(next(), List.of(link(4, A))));
        log(5, link(4, A));
        assertBreaks(Promise.SAVED);
    }

    @Test
    void aReadOfAPositionThatWasLaterLost() {
        resolve(Read.LATEST, 5, A, MERGED);
        assertBreaks(Promise.SAVED);
    }

    @Test
    void aRedeliveredLinkThatUndoesARetraction() {
        save(5, unlink("u", 3, A, C), Status.APPLIED);
        save(6, link(2, A, C), Status.APPLIED);
        assertBreaks(Promise.ONCE);
    }

    @Test
    void aRedeliveredBlockThatActsAgain() {
        save(5, Event.of(Op.BLOCK, "b", C), Status.APPLIED);
        save(6, Event.of(Op.BLOCK, "b", C), Status.APPLIED);
        assertBreaks(Promise.ONCE);
    }

    @Test
    void anEqualExpiryMayRemoveWhatAHeldPairKept() {
        Event expiry = Event.expire("cookie", 10, List.of(C));
        save(5, Event.of(Op.BLOCK, "b", A), Status.APPLIED);
        log(6, expiry);
        read(new Read.Counts(2, 2, 1));
        save(7, unlink("u", 11, A, C), Status.APPLIED);
        log(8, expiry);
        read(new Read.Counts(1, 1, 0));
        assertBreaks();
    }

    @Test
    void halfOfAMerge() {
        read(new Read.Resolved(List.of(A, C), List.of(MERGED, C_ALONE)));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aStrangerAmongTheMembers() {
        resolve(Read.LATEST, 4, A, new ProfileView("pa", 4, 2, List.of(A, B)));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aWrongVersion() {
        resolve(Read.LATEST, 4, A, new ProfileView("pa", 3, 2, null));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aKnownIdentifierCalledUnknown() {
        resolve(Read.LATEST, 4, A, null);
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void anEventThatNobodySent() {
        log(5, link(9, B));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aRequestSavedBackwards() {
        var applied = Outcome.of(Status.APPLIED);
        history.add(Write.answered(
                next(), List.of(link(5, A), link(5, C)), List.of(new Result(6, applied), new Result(5, applied))));
        log(5, link(5, C));
        log(6, link(5, A));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void wrongCounts() {
        read(new Read.Counts(2, 2, 0));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void anExportThatSkipsAProfile() {
        save(5, link(3, B), Status.APPLIED);
        read(new Read.Export(List.of(MERGED)));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aFeedThatSkipsAChange() {
        history.add(new ChangePage(2, List.of(MERGE)));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aFeedThatNamesTheWrongProfiles() {
        history.add(new ChangePage(
                3, List.of(new Change<>(4, Kind.MERGED, Set.of("pa", "px"), MERGE.to(), MERGE.moved()))));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aPathThatIsDenied() {
        read(new Read.Explained(A, C, null));
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aDefaultReadThatMissesAnAcknowledgedEvent() {
        resolve(Read.LATEST, 3, A, A_ALONE);
        assertBreaks(Promise.FRESH);
    }

    @Test
    void aDefaultReadThatMissesWhatAnotherReadSaw() {
        history.add(Write.unknown(next(), List.of(link(3, B))));
        log(5, link(3, B));
        resolve(1, 5, A, MERGED);
        resolve(Read.LATEST, 4, A, MERGED);
        assertBreaks(Promise.FRESH);
    }

    @Test
    void aWriteOrderedBeforeOneThatHadEnded() {
        acknowledge(6, link(3, B), Outcome.of(Status.APPLIED));
        save(5, link(3, A), Status.APPLIED);
        log(6, link(3, B));
        assertBreaks(Promise.FRESH);
    }

    @Test
    void aReadBelowItsAtLeast() {
        resolve(4, 3, A, A_ALONE);
        assertBreaks(Promise.FRESH);
    }

    @Test
    void aReplicaOverTenSecondsBehind() {
        nanos += 10_000_000_000L;
        resolve(3, 3, A, A_ALONE);
        assertBreaks(Promise.FRESH);
    }

    @Test
    void theWrongIdSurvivesAMerge() {
        resolve(Read.LATEST, 4, A, new ProfileView("pc", 4, 2, null));
        assertBreaks(Promise.STABLE);
    }

    @Test
    void anIdIsReusedAfterASplit() {
        save(5, unlink("u", 3, A, C), Status.APPLIED);
        resolve(Read.LATEST, 5, C, new ProfileView("pc", 5, 1, null));
        assertBreaks(Promise.STABLE);
    }

    @Test
    void aMergedAwayIdDangles() {
        read(new Read.ById("pc", null, null));
        assertBreaks(Promise.STABLE);
    }

    @Test
    void aRedirectFollowsTheStranger() {
        save(5, unlink("u", 3, A, C), Status.APPLIED);
        read(new Read.ById("pc", new ProfileView("pa", 5, 1, List.of(A)), "pc"));
        assertBreaks(Promise.STABLE);
    }

    @Test
    void aHoldInSilence() {
        save(5, link(3, B, C), Status.APPLIED);
        assertBreaks(Promise.EXPLICIT);
    }

    @Test
    void aHoldForTheWrongReason() {
        acknowledge(5, link(3, B, C), new Outcome(Status.HELD, Map.of(Pair.of(B, C), HoldReason.SHARED), false));
        log(5, link(3, B, C));
        assertBreaks(Promise.EXPLICIT);
    }

    @Test
    void anOverloadedRequestThatWasSaved() {
        history.add(Write.overloaded(next(), List.of(link(3, B))));
        log(5, link(3, B));
        assertBreaks(Promise.EXPLICIT);
    }

    @Test
    void anEventWithoutAResult() {
        history.add(Write.answered(next(), List.of(link(3, B)), List.of()));
        assertBreaks(Promise.EXPLICIT);
    }

    @Test
    void aWriteKeyIsToldOnlyWhetherSomethingWasHeld() {
        history.add(
                Write.answered(next(), List.of(link(3, B, C)), List.of(new Result(5, Outcome.of(Status.HELD), true))));
        log(5, link(3, B, C));
        assertBreaks();
        history.add(
                Write.answered(next(), List.of(link(4, B, C)), List.of(new Result(6, Outcome.of(Status.SAVED), true))));
        log(6, link(4, B, C));
        assertBreaks(Promise.EXPLICIT);
    }

    @Test
    void aHeldPairThatIsNotListed() {
        logUnanswered(5, link(3, B, C));
        read(new Read.Held(Map.of(Pair.of(B, C), HoldReason.TYPE_LIMIT)));
        assertBreaks();
        read(new Read.Held(Map.of()));
        assertBreaks(Promise.EXPLICIT);
    }

    @Test
    void aSettledFeedThatEndsEarly() {
        history.markSettled();
        assertBreaks(Promise.PREFIX);
    }

    @Test
    void aRetryThatASplitCallsForMustCome() {
        history.markSettled();
        logUnanswered(5, link(3, B, C));
        logUnanswered(6, unlink("u", 4, A, C));
        assertThat(broken()).contains(Promise.REPAIR);
        log(7, new Event(Op.RETRY, "auto-retry-6", 3, List.of(B, C)));
        assertThat(broken()).doesNotContain(Promise.REPAIR);
    }

    @Test
    void aPartThatAContestCallsForMustComeAndNoRetryAfterIt() {
        aPartIsDue();
        assertThat(broken()).contains(Promise.REPAIR);
        log(7, Event.of(Op.PART, "auto-part-6", C));
        assertThat(broken()).doesNotContain(Promise.REPAIR);
        log(8, new Event(Op.RETRY, "auto-retry-7", 4, List.of(B, C)));
        assertThat(broken()).contains(Promise.REPAIR);
    }

    @Test
    void anUnblocksRetriesMayTakeInAPairThatWasHeldBeforeTheirSearch() {
        history.markSettled();
        logUnanswered(5, Event.of(Op.UNBLOCK, "u", C));
        logUnanswered(6, link(3, B, C));
        log(7, new Event(Op.RETRY, "auto-retry-6", 3, List.of(B, C)));
        assertThat(broken()).doesNotContain(Promise.REPAIR);
        log(8, new Event(Op.RETRY, "auto-retry-7", 2, List.of(A, C)));
        assertThat(broken()).contains(Promise.REPAIR);
    }

    @Test
    void anUnblockOfLongAgoCallsForNoRetry() {
        history.markSettled();
        save(5, Event.of(Op.UNBLOCK, "u", C), Status.APPLIED);
        long position = writeEachSecond(12);
        logUnanswered(++position, link(3, B, C));
        assertThat(broken()).doesNotContain(Promise.REPAIR);
        log(position + 1, new Event(Op.RETRY, "auto-retry-" + position, 3, List.of(B, C)));
        assertThat(broken()).contains(Promise.REPAIR);
    }

    @Test
    void anUnblockCallsForARetryThatCannotLink() {
        history.markSettled();
        logUnanswered(5, link(3, B, C));
        logUnanswered(6, Event.of(Op.UNBLOCK, "u", B));
        assertThat(broken()).contains(Promise.REPAIR);
        log(7, new Event(Op.RETRY, "auto-retry-6", 3, List.of(B, C)));
        assertThat(broken()).doesNotContain(Promise.REPAIR);
    }

    @Test
    void aPairThatOnlyThePolicyHasFreedIsNotRetried() {
        history.markSettled();
        history.addLog(List.of(new LogEntry(5, WITH_PROFILES_OF_TWO)));
        logUnanswered(6, link(3, A, "cookie:d"));
        history.addLog(List.of(new LogEntry(7, Policy.DEFAULT)));
        assertThat(broken()).doesNotContain(Promise.REPAIR);
        log(8, new Event(Op.RETRY, "auto-retry-7", 3, List.of(A, "cookie:d")));
        assertThat(broken()).contains(Promise.REPAIR);
    }

    @Test
    void aPartThatWasDueOnlyBeforeItsSearch() {
        aPartIsDue();
        log(7, Event.of(Op.PART, "auto-part-6", C));
        assertThat(broken()).doesNotContain(Promise.REPAIR);
        log(8, Event.of(Op.PART, "auto-part-7", C));
        assertThat(broken()).contains(Promise.REPAIR);
    }

    @ParameterizedTest
    @CsvSource({"9,false", "12,true"})
    void aRepairHasTenSeconds(int seconds, boolean isLate) {
        aPartIsDue();
        log(writeEachSecond(seconds) + 1, Event.of(Op.PART, "auto-part-6", C));
        assertThat(broken().contains(Promise.REPAIR)).isEqualTo(isLate);
    }

    @ParameterizedTest
    @CsvSource({"3,false", "6,true"})
    void anOutageCountsAsAChangeOfLeaderAndStartsNoTimeAnew(int secondsOnEachSide, boolean isLate) {
        aPartIsDue();
        writeEachSecond(secondsOnEachSide);
        nanos += TimeUnit.MINUTES.toNanos(1);
        log(writeEachSecond(secondsOnEachSide) + 1, Event.of(Op.PART, "auto-part-6", C));
        assertThat(broken().contains(Promise.REPAIR)).isEqualTo(isLate);
    }

    private void aPartIsDue() {
        history.markSettled();
        logUnanswered(5, link(3, "email:e@example.com", C));
        logUnanswered(6, link(4, B, C));
    }

    private long writeEachSecond(int seconds) {
        for (int i = 0; i < seconds; i++) {
            nanos += TimeUnit.SECONDS.toNanos(1);
            save(history.logEnd() + 1, link(1, A), Status.APPLIED);
        }
        return history.logEnd();
    }

    @Test
    void aBlockOfWhatIsNoHub() {
        history.markSettled();
        assertThat(broken()).doesNotContain(Promise.REPAIR);
        log(5, Event.of(Op.BLOCK, "auto-block", C));
        assertThat(broken()).contains(Promise.REPAIR);
    }

    @Test
    void tooLittleTraffic() {
        assertThat(Checker.check(history, 4, 0).violations().broken()).containsExactly(Promise.ENOUGH_TRAFFIC);
        assertThat(Checker.check(history, 0, 3).violations().broken()).containsExactly(Promise.ENOUGH_TRAFFIC);
    }
}
