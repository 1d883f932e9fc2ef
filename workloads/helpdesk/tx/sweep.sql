-- A big account's automation parks its older open conversations, and wakes the parked ones.
\set team random(0, :users / 50 - 1)
UPDATE conversations SET status = CASE status WHEN 'open' THEN 'pending' ELSE 'open' END
WHERE account_id = account_of(:team) AND status <> 'resolved' AND id < 1000000000 AND id % 1000 >= 10;
