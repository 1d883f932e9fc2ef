-- A topic's views are counted.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set topic (:group * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
UPDATE topics SET views = views + 1 WHERE id = :topic;
