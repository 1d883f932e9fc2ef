UPDATE region_members SET active = true WHERE user_id % 47 = 1 AND user_id % 19 <> 0;
