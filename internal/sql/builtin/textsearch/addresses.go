package textsearch

import "strings"

// This file finds the tokens that are hosts, URLs, mail addresses and paths of files.

// address emits one of the first three, whose first run of letters or digits ends at i.
func (t *tokenizer) address(start, i int) int {
	host, stop := t.host(i)
	if t.at(stop, "@") {
		if end := t.mailHost(stop + 1); end > 0 {
			return t.take(start, end, other)
		}
	}
	if host == 0 || !t.at(host, "/") {
		return t.take(start, host, other)
	}
	const inURL = "!#$%&'()*+,-./:;=?@[]_~"
	end := t.skip(host, latin|digit, inURL)
	if end == host+1 {
		return t.take(start, host, other)
	}
	t.emit(token{t.text[start:end], other, true})
	t.take(start, host, other)
	return t.take(host, end, other)
}

// host reads labels up to stop. The host ends after the last that is a domain, or after that one's port.
func (t *tokenizer) host(i int) (end, stop int) {
	for i = t.skip(i, latin|digit, ""); t.at(i, ".-_") && t.is(i+1, latin|digit); {
		next, seen := t.run(i+1, latin|digit, "")
		if t.text[i] == '.' && seen == latin && next-i > 2 {
			end = next
		}
		i = next
	}
	if end == i && t.at(i, ":") && t.is(i+1, digit) {
		return t.skip(i+1, digit, ""), i
	}
	return end, i
}

// mailHost reads what follows an @.
func (t *tokenizer) mailHost(i int) int {
	if !t.is(i, latin|digit) || t.is(i, digit) && t.exponent(t.skip(i, digit, "")) > 0 {
		return 0
	}
	end, _ := t.host(i)
	return end
}

func (t *tokenizer) startsName(i int) bool { return t.is(i, latin|digit) || t.at(i, "_") }

// path reads one that starts with a slash, a tilde or dots.
func (t *tokenizer) path(i int) int {
	if t.at(i, ".") && t.startsName(i+1) {
		return 0
	}
	return t.restOfPath(i)
}

// restOfPath reads steps for as long as it can, and gives the end of the last that may end a path.
func (t *tokenizer) restOfPath(i int) (end int) {
	for ; ; i++ {
		if strings.HasPrefix(t.text[i:], "..") {
			if i += 2; i == len(t.text) || t.at(i, "/") || t.is(i, space) {
				end = i
			}
		} else {
			if t.at(i, ".~") {
				i++
			}
			for more := t.startsName(i); more; more = t.at(end, ".") && t.startsName(end+1) {
				i = t.skip(i+1, latin|digit, "_-")
				end = i
			}
		}
		if !t.at(i, "/") || t.at(i+1, "/") {
			return end
		}
	}
}
