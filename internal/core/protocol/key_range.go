package protocol

// GetPrefixEnd returns the lowest bound that exceeds every key with the routing prefix k.
func (k Key) GetPrefixEnd() Key {
	length := len(k)
	for k[length-1] == 0xff { // The first byte is lower, because of MaxRoutingLength.
		length--
	}
	return k[:length-1] + Key([]byte{k[length-1] + 1})
}
