package client

// Turnstile is held by whoever has sent to it.
var Turnstile = turnstile
