package command

// Slots is the number of hash slots.
const Slots = 16384

// Slot returns a key's slot, as Redis Cluster does: keys with the same
// non-empty {tag} share one.
func Slot[K ~string | ~[]byte](key K) int {
	key = HashTag(key)
	var crc uint16
	for i := range len(key) {
		crc = crc<<8 ^ crcTable[byte(crc>>8)^key[i]]
	}
	return int(crc % Slots)
}

// HashTag returns the part of a key that decides its slot.
func HashTag[K ~string | ~[]byte](key K) K {
	open := -1
	for i := range len(key) {
		switch {
		case open < 0 && key[i] == '{':
			open = i
		case open >= 0 && key[i] == '}' && i == open+1:
			return key
		case open >= 0 && key[i] == '}':
			return key[open+1 : i]
		}
	}
	return key
}

// crcTable is for CRC-16/XMODEM.
var crcTable = func() (table [256]uint16) {
	for i := range table {
		crc := uint16(i) << 8
		for range 8 {
			crc = crc<<1 ^ (crc>>15)*0x1021
		}
		table[i] = crc
	}
	return table
}()
