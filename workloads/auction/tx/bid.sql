-- Low categories and their first lots draw most bids. A late bid extends the auction.
\set lot least(random(0, :categories - 1), random(0, :categories - 1)) * :lots + random_zipfian(0, :lots - 1, 1.05)
\set bidder random(0, :users / 5 - 1) * 5 + random(0, 3)
\set cents random(1, 10) * 25
WITH raised AS (
  UPDATE lots
  SET price = price + :cents::int / 100.0, bid_count = bid_count + 1, leader_id = :bidder,
      ends_at = greatest(ends_at, now() + interval '2 minutes')
  WHERE id = :lot AND status = 'live'
  RETURNING id, leader_id, price)
INSERT INTO bids (lot_id, bidder_id, amount) SELECT id, leader_id, price FROM raised;
