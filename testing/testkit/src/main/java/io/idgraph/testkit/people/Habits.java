package io.idgraph.testkit.people;

/**
 * How often shoppers do what misleads, each as a share from 0 to 1. All are assumed, not measured.
 *
 * @param households of people, who share a tablet with one other
 * @param bareAccounts of people, whose login never comes in one link with an email
 * @param secondAccounts of people with an account, who open another during the year; half with the same email
 * @param changedEmails of people with an account, who change its email during the year
 * @param otherEmails of people, who have a second address, and use it whenever they order without logging in
 * @param gifts of orders with a login, which name the recipient's email
 * @param typos of orders without a login, whose email is mistyped
 * @param forwards of clicks in a newsletter, which are made by a friend to whom it was forwarded
 * @param guests of orders without a login, which are made on the browser of a friend who is a customer
 * @param favourites of people, who send all their gifts to one friend, and five times as many
 * @param hashedEmails of clicks in a newsletter, which carry the email's hash in place of the address
 */
public record Habits(
        double households,
        double bareAccounts,
        double secondAccounts,
        double changedEmails,
        double otherEmails,
        double gifts,
        double typos,
        double forwards,
        double guests,
        double favourites,
        double hashedEmails) {
    public static final Habits TYPICAL = new Habits(0.1, 0.1, 0.03, 0.05, 0.08, 0.03, 0.015, 0.02, 0.02, 0.1, 0.5);

    /** Each of the typical shares doubled. */
    public static final Habits HARSH = new Habits(0.2, 0.2, 0.06, 0.1, 0.16, 0.06, 0.03, 0.04, 0.04, 0.2, 1);
}
