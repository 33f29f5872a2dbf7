# A backfill had Ration buy shared tables at every step

**Found by** the work on [purchases that nobody asked for](purchases-that-nobody-asked-for.md), as a lead.

**How it showed.** Five analysts counted the newest week, for ρ = 0.126 in all. Twelve further months were then loaded, a second apart. Shared tables spent 1.601 on 89 days, where four weeks of those questions would pay 0.504.

**Cause.** An order names ages, and is priced for a newest day that moves with the calendar. Each step gave it a new week.

**Fix.** Demand buys nothing once several loads within half a day have moved the newest day by 13 days or more, until half a day after the last. The same run then spent 0.378 on 21 days: the week that was asked about, the first step's, and the last one's.
A steward's declared tables are bought as before.

| Set aside | Why |
|---|---|
| An order that ends 21 days after its requests' newest day | A monthly feed would get no table until a day after each load, when its analysts have paid already. It also needs a new field, which changes each day. |
| A longer wait after every load | Each night's tables would be late. |

**Cost.** Jobs on the new days pay for half a day after a backfill. So do those after a catch-up of 13 nights or more, or after a monthly night whose second source ends on a later day than its first.

**What is left.** Steps that are over half a day apart each buy, for as long as the requests count as demand. That is a week, so at most 14 steps, where a week's ages are priced for three.

**Test.** `TestDemandBuysNothingWhileABackfillMovesTheNewestDay`.
