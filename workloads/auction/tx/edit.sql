-- A seller changes where a lot ships, and publishes or withdraws it. A lot with bids stays on sale.
\set lot random(0, :categories * :lots - 1)
\set n random(0, 59)
UPDATE lots
SET ships_to = CASE :n::int % 6 WHEN 4 THEN ARRAY['US'] WHEN 5 THEN ARRAY['DE', 'JP'] END,
    status = CASE WHEN :n::int < 12 AND bid_count = 0 THEN 'draft' ELSE 'live' END
WHERE id = :lot;
