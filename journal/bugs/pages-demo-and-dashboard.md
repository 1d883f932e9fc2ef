# Small faults of the demo and the dashboard

**Found by** a tester (a model) of the pages.

**How it showed.** Under a resting mouse the board said Live, and a job that was made by keyboard did not appear. On a phone the notice covered the new row. The box for traffic stayed ticked after its request failed, and a failed request said "Failed to fetch". The dashboard's tile had a lower lag than its table.

**Fix.** A line says that new rows wait. On a phone, notices are at the top. The box goes back, and the failure is put in words. The tile says that its lag is that of nodes with clients.

**Left as it is.** With traffic on, 3 of 14 taps on Assign were refused, since their row had just moved. A finger gives no warning, so the other choice is to assign a job that nobody meant.

**Cost.** None.

**Test.** `TestDemoHoldsRowsUnderAMouseAndSaysWhatIsDown`. The notice's place and the tile's words have none.
