package integer

import "ration/internal/lanes/circuit"

// SortKey returns an unsigned value whose ascending order is the asked order of x. Equal numbers have equal keys,
// and so have all NULLs. It takes no gates if x can't be NULL, or is a stored column as it was read.
func (c *Calculator) SortKey(x Int, descending, nullsLast bool) circuit.Value {
	key, top, stored := x.Bits, x.Null, x.isStored()
	if stored {
		key = x.Unshifted().Bits
	} else if x.Nullable() {
		key = c.b.Mask(x.Null.Not(), key)
	}
	if descending {
		key = key.Not()
	}
	if !x.Nullable() || stored && descending == nullsLast { // a stored NULL is below every code
		return key
	}
	if !nullsLast {
		top = top.Not()
	}
	return circuit.Join(key, top)
}

// FromSortKey undoes SortKey, for a key that was made from x and whose rows may have moved since.
func (c *Calculator) FromSortKey(key circuit.Value, x Int, descending, nullsLast bool) Int {
	ascending, width := key, x.Bits.Width()
	if descending {
		ascending = key.Not()
	}
	if x.isStored() {
		size := x.Most - x.Least + 1
		return c.Read(Stored(ascending, size, size)).Plus(x.Least)
	}
	if x.Bits = ascending.Bits(0, width); !x.Nullable() {
		x.Null = circuit.No
	} else if x.Null = key.Bit(width); !nullsLast {
		x.Null = x.Null.Not()
	}
	return x
}

// isStored reports whether x still has the bits and the NULLs that Read gave it.
func (x Int) isStored() bool {
	return x.origin != nil && x.Bits.Same(x.origin.bits) && x.Nullable() && x.Null.Same(x.origin.null)
}
