-- Old jobs from all over the table get another price at once. That is about 40,000 rows at peak.
\set step 5 * (3 + :history) + 1
\set first random(1, :step)
UPDATE jobs SET price = price + 1 WHERE id = ANY (ARRAY(SELECT :first + n * :step FROM generate_series(0, :users / 6) AS n)) AND status = 'done';
