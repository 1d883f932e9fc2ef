/**
 * Gives a receipt for the transaction that it runs in, as one row with the text `receipt`. Run it just before the commit,
 * and hand that text to the client after the commit, for `mutate` or `waitFor`.
 */
export const receiptSql =
  "SELECT concat_ws('.', pg_logical_emit_message(true, 'fanlight receipt', id), floor(extract(epoch FROM clock_timestamp()) * 1000), id) AS receipt FROM (SELECT CAST(gen_random_uuid() AS text) AS id) drawn";
