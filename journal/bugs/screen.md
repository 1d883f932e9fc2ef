# Seventeen faults of the demo and the dashboard

**Found by** a tester (a model) that used the pages in Chromium as a new user would. The lists always matched the database.

| id | showed | cause and fix |
|---|---|---|
| screen-1 | A second press where Take had been hit Revoke access. | That button lay between two lists. It is now above both, and ignores a click just after a list has pushed it. |
| screen-2, screen-3 | A notice pushed the board down, so a second tap assigned another job. Or it was off the screen. | Notices float. The guard knew only a row's index, and now measures the place of every list's rows. |
| screen-4 | Restore was not where Revoke had been. | The button has one width, above all that access changes. |
| screen-5 | A revoked dispatcher could make and assign jobs. | The demo's backend writes as the owner. It now checks both users' access. |
| screen-6 | The notice of a pending write expired. | It has its own line, for as long as any action waits. |
| screen-7, screen-9 | Nothing said why no node was ready. | The reader's view names the nodes whose log it awaits. `status`, the dashboard and the demo give that sentence. |
| screen-8 | An offline browser showed all nodes as stopped. | They are unknown, and the page says that it is offline. |
| screen-10 | 10 commits a second at rest. | They were heartbeats. A new counter has only the commits that change a table. |
| screen-11, screen-12 | The dashboard's figures were cut off. | The table of nodes is split in two, and on a narrow page rows become labelled cards. |
| screen-13, screen-14 | The demo hid due times, and cut columns. | Cells wrap. An earlier try widened fixed columns, which failed at other widths. |
| screen-15 | A node had two names. | The demo and `dev` use its peer address, with a link to its dashboard. |
| screen-16 | A reload forgot the users. | The tab remembers them. |
| screen-17 | The focus fell to the body. | Chips are updated in place. When a row goes, its successor gets the focus, but not that row's button. |

**Wrong guess.** That moving the button of access would be enough. On a phone the whole board lies above it, and its rows differ in height.

A later tester saw the dashboard's tables still scroll between 1,024 and 1,200 px, so rows are now cards below 1,280. That tester's second tap, a second later, assigned the job that had slid into the place. That is meant: the row had stood there for over 0.8 s.

**Cost.** Each update of a list measures all rows.

**Tests.** `TestDemoKeepsItsControlsInPlaceAndInView`, `TestDemoOnPostgreSQLSaysWhyItWaits`, `TestDemoNamesTheNodeWithTheLongerLog`, `TestDemoInABrowser` and `TestTheDashboardInABrowser`.
