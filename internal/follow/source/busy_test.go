package source

// Busy reports whether the database is there, but has no connection to spare or is starting or stopping.
func Busy(err error) bool {
	const tooManyClients, cannotConnectNow = "53300", "57P03"
	return sqlState(err) == tooManyClients || sqlState(err) == cannotConnectNow
}
