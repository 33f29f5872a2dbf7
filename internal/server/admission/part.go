package admission

import "context"

// Part opens one of the jobs that a request carries. It is admitted, paced and revoked
// as a request of its own is, so carrying many at once gets round no limit.
func (r *Request) Part(ctx context.Context) (context.Context, *Request, error) {
	arrival := r.arrival
	arrival.Connection = nil
	return r.controller.Enter(ctx, arrival)
}
