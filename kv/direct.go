package kv

// A host's client port leads to two places: to a door for stock clients, and to the host itself for a [Client].
// The first bytes of a connection say which. Neither mark is a credential, and a server that has no door ignores both.
const (
	// DirectMark begins an unencrypted connection that is meant for the host. It is an empty command, which gets no reply.
	DirectMark = "*0\r\n"
	// DirectProtocol is offered by ALPN in the TLS greeting of a connection that is meant for the host.
	DirectProtocol = "afloat-direct"
)
