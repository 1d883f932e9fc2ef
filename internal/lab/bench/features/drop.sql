DROP TABLE items, notes, groups, members, team_members, folders, tick CASCADE;
DROP FUNCTION walks_up, folders_below, newest_in, loops_up, tries, listed_in, weighs, may_read, is_member, viewer;
DROP TYPE level;
DROP ROLE features_plain, features_owner, features_claim, features_in, features_exists, features_definer,
  features_plpgsql, features_either, features_chain, features_recursive, features_loop, features_handler,
  features_execute, features_long;
