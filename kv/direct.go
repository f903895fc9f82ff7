package kv

// A host's client port serves both a proxy ([Door]), for stock Redis clients, and the host's own [Server], for a
// [Client]. These two markers at the start of a connection select the server. Neither is a credential, and a server
// that has no proxy in front of it ignores both.
const (
	// DirectMark begins an unencrypted connection that is meant for the host. It is an empty command, which gets no reply.
	DirectMark = "*0\r\n"
	// DirectProtocol is offered by ALPN in the TLS greeting of a connection that is meant for the host.
	DirectProtocol = "afloat-direct"
)
