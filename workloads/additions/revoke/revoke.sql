-- 5,040 of 250,000 users, from every region and of both kinds. Those whom tx/access.sql toggles are left out.
UPDATE region_members SET active = false WHERE user_id % 47 = 1 AND user_id % 19 <> 0;
