\set buyer random(0, :users - 1)
\set stars 6 - random_zipfian(1, 5, 2.0)
UPDATE orders SET paid_at = now(), stars = :stars
WHERE id = (SELECT id FROM orders WHERE buyer_id = :buyer AND paid_at IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);
