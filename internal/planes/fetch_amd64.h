#define FETCH_FOUR(at) PREFETCHT0 at(DI); PREFETCHT0 (at+64)(DI); PREFETCHT0 (at+128)(DI); PREFETCHT0 (at+192)(DI)

// These spread the planes ahead evenly over a machine's instructions. R9 lists the planes, R10
// counts the bytes that were fetched, and R12 gains R11 at each instruction until a piece is due.
#define START_FETCHING(piecesPerPass) \
	MOVQ  ahead_base+48(FP), R9; \
	XORL  R10, R10; \
	IMUL3Q $piecesPerPass, ahead_len+56(FP), R11; \
	MOVQ  code_len+8(FP), R13; \
	MOVQ  R13, R12; \
	NEGQ  R12

// FETCH_IF_DUE leaves the address of the next piece in DI, or jumps.
#define FETCH_IF_DUE(pieceBytes, otherwise) \
	ADDQ R11, R12; \
	JMI  otherwise; \
	SUBQ R13, R12; \
	MOVQ R10, AX; \
	SHRQ $10, AX; \
	MOVL R10, DI; \
	ANDL $(const_tileBytes-1), DI; \
	ADDQ (R9)(AX*8), DI; \
	ADDQ $pieceBytes, R10
