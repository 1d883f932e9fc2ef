-- The leader wins, and the seller lists another of the same under the same number.
\set lot random(0, :categories * :lots - 1)
\set cents random(500, 20000)
\set seconds random(30, 14400)
BEGIN;
SELECT id FROM lots WHERE id = :lot FOR UPDATE;
INSERT INTO orders (lot_id, seller_id, buyer_id, total)
SELECT id, seller_id, leader_id, price FROM lots WHERE id = :lot AND leader_id IS NOT NULL;
DELETE FROM bids WHERE lot_id = :lot;
UPDATE lots SET price = :cents::int / 100.0, bid_count = 0, leader_id = NULL, ends_at = now() + :seconds::int * interval '1 second'
WHERE id = :lot;
COMMIT;
