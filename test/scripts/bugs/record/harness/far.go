//go:build ignore

package main

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// The steps "far" and "distant" route the hosts' packets through this process, which holds each for up to 200 ms.
var delay atomic.Int64

var detour = sync.OnceFunc(func() {
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0)
	must(err)
	request := [40]byte{'f', 'a', 'r', 16: syscall.IFF_TUN, syscall.IFF_NO_PI >> 8}
	if _, _, e := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); e != 0 {
		panic(e)
	}
	sh(`ip link set far txqueuelen 10000 up; ip route add default dev far table 7; ip rule add pref 5 iif br0 lookup 7
		cd /proc/sys/net/ipv4; echo 1 >ip_forward; for i in all far br0; do echo 0 >conf/$i/rp_filter; echo 0 >conf/$i/send_redirects; done`)
	tun, later := os.NewFile(uintptr(fd), "far"), make(chan func(), 1<<16)
	go func() {
		for b := make([]byte, 1<<16); ; {
			n, _ := tun.Read(b)
			packet, due := slices.Clone(b[:n]), now()+time.Duration(delay.Load())
			later <- func() { time.Sleep(due - now()); tun.Write(packet) }
		}
	}()
	go func() {
		for send := range later {
			send()
		}
	}()
})

func far(each time.Duration, seconds float64) {
	delay.Store(int64(each))
	detour()
	for end := now() + time.Duration(seconds*1e9); now() < end; nap(1, 1) { // again and again, since a reboot loses the routes
		for _, h := range hosts {
			try("ip netns exec h%d sh -c 'ip route add 10.77.0.8/29 via 10.77.0.1; ip route add 10.77.0.16/28 via 10.77.0.1'", h.id)
		}
	}
	for _, h := range hosts {
		try("ip netns exec h%d ip route flush via 10.77.0.1", h.id)
	}
}

func init() {
	faults["far"] = func([]*host) { far(200*time.Millisecond, 8) }
	operations["far"] = func() { far(200*time.Millisecond, 8) }
	operations["distant"] = func() { far(time.Duration(20+draws(180))*time.Millisecond, 20) }
}
