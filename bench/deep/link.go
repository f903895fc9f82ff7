package main

import (
	"fmt"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// startLink simulates a link with a long delay and a fixed speed, on one tun device. Each packet that is sent to the
// far address comes back with the two addresses swapped. So the hosts' own TCP sees the round trip, which a proxy would
// hide.
func startLink(delay time.Duration, bytesPerSecond float64) (near, far string, err error) {
	near, far = "10.9.0.1", "10.9.0.2"
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err == nil {
		request, _ := unix.NewIfreq("deep0") // The name is short enough.
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(tun, unix.TUNSETIFF, request)
	}
	if err == nil {
		err = exec.Command("sh", "-c", "ip address add $0 peer $1 dev deep0 && ip link set deep0 up mtu 9000 txqueuelen 10000", near, far).Run()
	}
	if err != nil {
		return "", "", fmt.Errorf("make a tun device: %w", err)
	}
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 4096)
	go func() {
		buffer, freeAt := make([]byte, 1<<16), time.Now()
		for {
			if n, _ := unix.Read(tun, buffer); n >= 20 && buffer[0]>>4 == 4 {
				// The exchange of the two addresses changes no checksum.
				data := slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:n])
				freeAt = freeAt.Add(max(0, time.Since(freeAt)) + time.Duration(float64(n)/bytesPerSecond*float64(time.Second)))
				inFlight <- packet{data, freeAt.Add(delay)}
			}
		}
	}()
	go func() {
		for p := range inFlight {
			time.Sleep(time.Until(p.due))
			_, _ = unix.Write(tun, p.data) // TCP sends a lost packet again.
		}
	}()
	return near, far, nil
}
